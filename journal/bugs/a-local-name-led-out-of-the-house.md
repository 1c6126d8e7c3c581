# A .local name led out of the house (F155)

- **Found by** a tester. A forward to `pi.local` posted a letter and its token to a web server outside, which answered 200.
- **Cause:** any answer of the name servers was taken, with search domains, and the house was then never asked.
- **Fix:** the name is looked up with its final dot, and only addresses inside the house count.
- **Test:** `local_name_leads_a_forward_to_another_server`, and its case `provider`.
- **Cost:** an office whose `.local` server has a public address must use another name. A first fix believed any private address, since offices route among private networks, and a second tester gave the provider one. Such an answer now counts only if the server knows no made-up name (`local_name_leads_a_forward_to_a_providers_private_address`).

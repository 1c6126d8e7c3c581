# A .local name led out of the house (F155)

- **Found by** a tester. A forward to `pi.local` posted a letter and its token to a web server outside, which answered 200.
- **Cause:** any answer of the name servers was taken, with search domains, and the house was then never asked.
- **Fix:** the name is looked up with its final dot, and only addresses inside the house count.
- **Test:** `local_name_leads_a_forward_to_another_server`, and its case `provider`.
- **Cost:** an office whose `.local` server has a public address must use another name. A provider that answers with a private address is still believed, since offices route among private networks.

# A repeat was dropped for a body that went in circles

After a simulated blackout, a letter took 8.2 s. For nearly six of them its sender did nothing, as a relay's notice had told it to wait.

A relay dropped a repeat while it held any body of that flow, and sent such a notice. That is right in front of a queue. But while a field counts down, bodies, drafts and scouts circle through the same few nodes,
and each is held until its link's acknowledgement. The one that a repeat meets may be given up later, and a draft asks for no answer at all. Several other letters of 2 to 3 s had lost their repeats so.

A repeat is now dropped only if packets wait for that link, or the link is slow or long. The gain was not measured apart.

# The examples freed more than they kept (F88)

**Found** by a tester at 9ca07a8: `guides_exec_example_glues_messages_together` ("units: 1" and "5 people" became 15) and `reading_examples_lose_the_writer_and_the_question`.

**Cause.** The guide appended bodies to one file. The examples printed only the node and the body.

**Fix.** The guide writes a file for each id, which also makes a repeat harmless. The examples print each field that is set. It costs nothing.

**Tests.** `TestTheReadingExamplePrintsWhoWrote`. The guide's command and the Go example are shown only by the scripts.

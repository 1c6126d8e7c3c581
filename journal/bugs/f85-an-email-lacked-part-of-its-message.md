# An email lacked part of its message (F85)

**Found** by testers at 9ca07a8: `email_forward_drops_a_roll_calls_choices` and `senders_type_empties_a_forwarded_email`. The message was then freed.

**Cause.** The email had no place for choices or `reply_to`. A sender's type `multipart/…` or `message/…` became the email's own, so mail programs showed nothing.

**Fix.** Choices and `reply_to` are a second part. Those types are attached as bytes, and `Voltmesh-Type` has the sender's.

**Cost.** A reply or a roll call is an email of two parts. **Tests.** `TestAnEmailHasARollCallsChoices`, `TestNoSendersTypeShapesAnEmail`.

# GNU dd used up the refusal after a lost create

- **Found by** an independent test of programs.
- **Symptom.** A program ignored the error of `fclose`. `dd seek=1 conv=notrunc && mv` then published zeros in place of the first part, on the same mount.
- **Cause.** [The mount refused one create](bug-ignored-error-publishes-a-part.md). With `seek=`, dd opens with `O_RDWR`, and after any error with `O_WRONLY`, so nobody saw that error.
- **Invariant.** A request for less access after a refusal is no repetition, and is refused too. The repetition of a refused create always succeeds.
- **Fix.** `refuseCreate` keeps the name after the refusal of `O_RDWR`, for one more create.
- **Rejected,** by reasoning. Refusing only a first write that leaves a hole misses a program that seeks to the end of the empty file. Refusing it in addition fails two runs of a correct program that writes out of order.
  Refusing until `O_TRUNC` would fail an appender for good.
- **Tests.** `creates/dd_repeats_refused_create_and_publishes_a_part`, which also repeats the upload, and `TestOnlyARepeatedCreateSucceedsAfterARefusal`.
- **Cost.** One lost create can fail two creates instead of one, and a daemon restart between them repeats the first refusal. There is none without a loss.
- **Limit.** A program that repeats the same `open` after `EIO` cannot be told from one that starts again.

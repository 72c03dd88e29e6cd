# Bug 134: a refused PublishGeneration took effect in part

**Found by** an independent tester (a model), before the method was released.

**Symptom.** A batch with one invalid generation failed with `invalid_argument`, which promises no effect, but its other entries were published.

**Cause.** The library validated each entry while the others were already running.

**Fix.** The agent validates all entries before it publishes any.

**Test.** `TestInvalidGenerationRefusesWholePublication`.

**Cost.** None.

# Validation accepted a record with a malformed derived read

- **Found by** the existing fuzz test of the codecs, before the format was released.
- **Cause.** A derived read stores its updates as a byte string, which the cursor skips. So a record could pass validation and then fail to decode.
- **Fix.** Validation decodes each derived read.
- **Cost.** One more decoding of each derived read.
- **Test.** `CodecFuzzTest.decodesEveryRecordThatPassesValidation`.

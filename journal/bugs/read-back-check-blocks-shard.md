# The read-back check of a large set blocked its shard

- **Found by** a model-written test of the clients: 200,000 beans without `equals` took 28 s or more.
- **Cause.** The sort encoded both elements in each comparison, and each object's class was introspected again.
- **Fix.** Each element is encoded once, and each class is introspected once.
- **Cost.** The sort holds the elements' text.
- **Test.** `ValueCodecTest.encodesEachElementOfASetOnlyAFewTimes`.

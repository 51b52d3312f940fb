# An input with `@JsonFormat(pattern = "yyyy-MM-dd")` refused every date

- **Found by** a model-written test of the clients.
- **Cause.** Inputs are parsed strictly. A strict formatter resolves `y`, the year of an era, only together with the era.
- **Fix.** In a `java.time` pattern without an era, `y` is read as `u`. Lenient parsing would have accepted 30 February.
- **Cost.** None.
- **Test.** `InputJsonTest`, with `Delivery`.

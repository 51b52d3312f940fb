# In an executable jar, an effect found no service provider

**Found by** a model-written test. Under Spring Boot's `JarLauncher`, `ServiceLoader.load` found nothing in an effect, so all its attempts failed. It worked from a flat class path.

**Cause.** A thread that inherits no thread locals also gets the system class loader as its context class loader. Handlers and effects run on such threads.

**Fix.** `ApplicationThreadFactory` gives them the context class loader of the thread that has started the shard. The threads that they start, as for `callOverHttp`, inherit it.

**Failed attempts.** None.

**Cost.** One field write per thread, not measured.

**Test.** `HandlerSchedulerTest`.

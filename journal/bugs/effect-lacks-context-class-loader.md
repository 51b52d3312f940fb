# In an executable jar, an effect found no service provider

**Found by** a model-written test. Under Spring Boot's `JarLauncher`, `ServiceLoader.load` found nothing in an effect, so all its attempts failed. It worked from a flat class path.

**Cause.** A thread that inherits no thread locals also gets the system class loader as its context class loader. Handlers and effects run on such threads.

**Fix.** `ApplicationThreadFactory` gives them the context class loader of the thread that has started the shard. The threads that they start, as for `callOverHttp`, inherit it.

**Failed attempts.** The first fix omitted `BackgroundPool`, on which a repair repeats operations. A model-written test showed that they then found no provider, and stored another result than in their step.

**Cost.** One field write per thread, not measured.

**Tests.** `HandlerSchedulerTest` and `BackgroundPoolTest`.

package dev.untaint.model.selector;

import dev.untaint.model.record.Ancestry;
import org.jspecify.annotations.Nullable;

/** A condition on a request's root call. {@code handler} is a name, or {@code service/name} as lists print it. */
public record RootCallFilter(
        @Nullable String service, @Nullable String handler) {
    public static final RootCallFilter NONE = new RootCallFilter(null, null);

    /** A request whose root call is unknown matches only {@link #NONE}. */
    public boolean matches(FoundRequest found) {
        FoundRequest.RootCall call = found.rootCall();
        return call == null ? equals(NONE) : matches(call.service(), call.handler());
    }

    public boolean matches(Ancestry.Entry entry) {
        return (service == null || entry.hasService(service))
                && (handler == null || entry.hasHandler(handler) || entry.hasQualifiedHandler(handler));
    }

    public boolean matches(String callService, String callHandler) {
        return (service == null || service.equals(callService))
                && (handler == null || handler.equals(callHandler) || handler.equals(callService + "/" + callHandler));
    }
}

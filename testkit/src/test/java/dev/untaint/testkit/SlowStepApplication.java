package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Service;
import dev.untaint.examples.script.ScriptApplication;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The {@code script} services, and the service {@code slow} with a command whose step delays a repair's fence. */
public final class SlowStepApplication implements Application {
    static final String NAME = "slow-step";
    static final CommandRef<Long, Void> BLOCK_MILLIS = CommandRef.of("slow", "block", Long.class);

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public List<Service> services(Map<String, String> settings) {
        List<Service> services = new ArrayList<>(new ScriptApplication().services(settings));
        services.add(Service.named(BLOCK_MILLIS.service())
                .voidCommand(
                        BLOCK_MILLIS,
                        (_, millis) -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis)),
                        PUBLIC)
                .build());
        return services;
    }
}

package dev.untaint.launcher;

import dev.untaint.api.Application;
import dev.untaint.config.InvalidConfigException;
import java.util.List;
import java.util.ServiceLoader;

/** Finds the applications on the class path. */
public final class Applications {
    private Applications() {}

    public static Application load(String name) {
        List<Application> applications = ServiceLoader.load(Application.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        return applications.stream()
                .filter(application -> application.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidConfigException("unknown application '%s'; the class path has %s"
                        .formatted(
                                name,
                                applications.stream()
                                        .map(Application::name)
                                        .sorted()
                                        .toList())));
    }
}

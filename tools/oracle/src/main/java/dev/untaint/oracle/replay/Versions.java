package dev.untaint.oracle.replay;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the code with which a call runs.
 *
 * @param deployedNames the versions of the service that its history has, oldest first
 * @param registered those that the deployed code has, oldest first. The last is the present one.
 */
public record Versions(List<String> deployedNames, List<Registered> registered) {
    /** {@code code} is null if the version has no handler of its own for the call. */
    public record Registered(String name, @Nullable Application code) {}

    /** Returns the handler of the version {@code name}, and then all others, from the newest. */
    public List<Application.Code> listCode(String name) {
        List<String> names = registered.stream().map(Registered::name).toList();
        int historyIndex = deployedNames.indexOf(name);
        int index = names.contains(name)
                ? names.indexOf(name)
                : deployedNames.stream()
                        .skip(historyIndex < 0 ? deployedNames.size() : historyIndex)
                        .filter(names::contains)
                        .mapToInt(names::indexOf)
                        .findFirst()
                        .orElse(names.size() - 1);
        while (index < registered.size() && registered.get(index).code == null) {
            index++;
        }
        List<Application.Code> result = new ArrayList<>();
        for (int other = registered.size() - 1; other >= 0; other--) {
            Application code = registered.get(other).code;
            if (code != null && other == index) {
                boolean isExact = names.contains(name) && !passesMissingVersion(name, names.get(index), names);
                result.addFirst(new Application.Code(code, !isExact, true));
            } else if (code != null) {
                result.add(new Application.Code(code, true, false));
            }
        }
        return result;
    }

    private boolean passesMissingVersion(String from, String to, List<String> names) {
        if (from.equals(to) || !deployedNames.contains(from)) {
            return false;
        }
        List<String> endNames = names.subList(names.indexOf(to), names.size());
        return deployedNames.stream()
                .dropWhile(name -> !name.equals(from))
                .takeWhile(name -> !endNames.contains(name))
                .anyMatch(name -> !names.contains(name));
    }
}

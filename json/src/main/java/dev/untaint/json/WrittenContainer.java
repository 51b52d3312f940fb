package dev.untaint.json;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** A written container with a {@link ContainerState}, which a comparison of the JSON cannot see. */
record WrittenContainer(Object value, StoredType type, JavaType declaredType) {
    /** Returns what the container that a reader creates lacks, or null. */
    @Nullable String findLostState() {
        Object copy =
                type.kind == StoredKind.MAP ? CanonicalReader.createMap(type) : CanonicalReader.createCollection(type);
        if (!StoredKind.isJdkClass(copy.getClass())) {
            ContainerState.copyElements(value, copy);
        }
        return ReadBackComparison.findLostContainerState(value, copy, declaredType);
    }

    /** Throws unless each of {@code containers} has its own counterpart among those that have read back. */
    static void requireRestored(List<WrittenContainer> containers, List<WrittenContainer> readContainers) {
        List<WrittenContainer> copies = new ArrayList<>(readContainers);
        for (WrittenContainer container : containers) {
            copies.remove(IntStream.range(0, copies.size())
                    .filter(index -> container.isRestoredBy(copies.get(index)))
                    .findFirst()
                    .orElseThrow(() -> new UnstorableValueException(
                            "a container is stored as its elements, which drops " + container.findLostState())));
        }
    }

    private boolean isRestoredBy(WrittenContainer copy) {
        return type.memberName.equals(copy.type.memberName)
                && declaredType.equals(copy.declaredType)
                && ReadBackComparison.findLostContainerState(value, copy.value, declaredType) == null;
    }
}

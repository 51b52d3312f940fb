package dev.untaint.shard.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Value;
import dev.untaint.model.step.Limits;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyStateTest {
    /** The counts are on both sides of the limits for a hash index and for loading a key whole. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8, 9, 40, 200})
    void matchesModelThroughWritesTrimsAndReloads(int fieldCount) {
        var random = new SplittableRandom(fieldCount);
        var store = new InMemoryStore();
        var key = new KeyState("k", store);
        Map<String, StoredField> model = new TreeMap<>();
        List<Mutation> unstored = new ArrayList<>();
        long appliedPosition = 0;
        for (long position = 1; position <= 3_000; position++) {
            String field = "f" + random.nextInt(fieldCount);
            StoredField expected = model.getOrDefault(field, new StoredField(0, Value.ABSENT));
            assertThat(new StoredField(key.getVersion(field), key.getValue(field)))
                    .isEqualTo(expected);

            Value value = List.of(
                            Value.ABSENT,
                            new Value.Int(random.nextLong()),
                            new Value.Bytes(new byte[random.nextInt(3)]))
                    .get(random.nextInt(3));
            key.write(field, value, position);
            StoredField written = value.equals(Value.ABSENT) ? null : new StoredField(position, value);
            model.compute(field, (_, _) -> written);
            unstored.add(new Mutation(
                    StoreLayout.createFieldKey("k", field),
                    written == null ? null : StoredField.CODEC.encode(written)));
            if (random.nextInt(30) == 0) {
                appliedPosition = position;
                for (Mutation mutation : unstored) {
                    store.write(List.of(mutation), appliedPosition);
                }
                unstored.clear();
                key = random.nextInt(4) == 0 ? new KeyState("k", store) : key;
            }
            if (random.nextInt(20) == 0) {
                key.trim(appliedPosition);
            }
            if (random.nextInt(50) == 0) {
                Map<String, Value> expectedValues = new TreeMap<>();
                model.forEach((name, stored) -> expectedValues.put(name, stored.value()));
                assertThat(key.countFields(Limits.DEFAULTS.maxFieldsPerKey())).isEqualTo(model.size());
                assertThat(key.getAll(Limits.DEFAULTS)).isEqualTo(expectedValues);
            }
        }
    }
}

package dev.untaint.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class VersionedCodecTest {
    record OldItem(String name) {}

    record NewItem(
            @Since(4) long count, String name, @Since(4) List<String> labels) {}

    sealed interface OldCommand {
        @Tag(1)
        record Put(List<OldItem> items, int id) implements OldCommand {}
    }

    sealed interface NewCommand {
        @Tag(1)
        record Put(List<NewItem> items, @Since(4) @Nullable NewItem extra, int id) implements NewCommand {}
    }

    private final Codec<NewCommand> codec = new VersionedCodec<>(NewCommand.class);

    @Test
    void readsDefaultsForComponentsThatVersion3Lacks() {
        byte[] bytes = Codecs.get(OldCommand.class).encode(new OldCommand.Put(List.of(new OldItem("a")), 7));

        assertThat(codec.decode(bytes)).isEqualTo(new NewCommand.Put(List.of(new NewItem(0, "a", List.of())), null, 7));
    }

    @Test
    void readsWhatItWrote() {
        NewItem item = new NewItem(3, "a", List.of("x"));
        NewCommand command = new NewCommand.Put(List.of(item), item, 7);

        assertThat(codec.decode(codec.encode(command))).isEqualTo(command);
    }

    @Test
    void refusesANewerVersion() {
        byte[] bytes = codec.encode(new NewCommand.Put(List.of(), null, 7));
        bytes[0]++;

        assertThatThrownBy(() -> codec.decode(bytes))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("schema version is " + (VersionedCodec.SCHEMA_VERSION + 1));
    }
}

package dev.untaint.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles a program without a {@code version}, whose handler is outside the class that names its service. */
class CodeChecksumTest {
    private static final String SOURCE = """
            import dev.untaint.api.*;

            public class Shop implements java.util.function.Supplier<Service> {
                public Service get() {
                    QueryRef<Void, Long> ref = QueryRef.of("ledger", "get_fee", Long.class);
                    return Base.createBuilder().query(ref, context -> Ledger.getFee()).build();
                }
            }
            class Base { static Service.Builder createBuilder() { return Service.named("ledger"); } }
            class Ledger { static long getFee() { return Fees.getFee(); } }
            class Fees { static long getFee() { return %d; } }
            class Unused { static long getFee() { return %d; } }
            """;

    @Test
    void defaultVersionChangesOnlyWithTheClassesThatAHandlerUses(@TempDir Path directory) throws Exception {
        String version = compileVersion(directory.resolve("first"), 0, 0);

        assertThat(compileVersion(directory.resolve("used"), 35, 0)).isNotEqualTo(version);
        assertThat(compileVersion(directory.resolve("unused"), 0, 35)).isEqualTo(version);
    }

    private static String compileVersion(Path directory, int usedFee, int unusedFee) throws Exception {
        Path source = Files.createDirectory(directory).resolve("Shop.java");
        Files.writeString(source, SOURCE.formatted(usedFee, unusedFee));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
                .isZero();
        try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()}, Service.class.getClassLoader())) {
            var shop = (Supplier<?>) loader.loadClass("Shop").getConstructor().newInstance();
            return ((Service) shop.get()).version();
        }
    }
}

package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.server.admin.format.Spool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** All blocks of a list, which can be read repeatedly. Any failure of a group precedes the first row. */
public final class SpooledBlocks implements ReportBlock.Source, AutoCloseable {
    private final Spool spool;

    private SpooledBlocks(Spool spool) {
        this.spool = spool;
    }

    public static SpooledBlocks readAll(ReportBlock.Source source, Path directory) throws Exception {
        Spool spool = new Spool(directory);
        try {
            source.forEachBlock(block -> {
                byte[] bytes = block.encode();
                spool.append(bytes, 0, bytes.length);
            });
            return new SpooledBlocks(spool);
        } catch (Exception error) {
            spool.close();
            throw error;
        }
    }

    @Override
    public void forEachBlock(Consumer<ReportBlock> sink) throws IOException {
        ReportBlock.readAll(spool.openInput(), sink);
    }

    @Override
    public void close() {
        spool.close();
    }
}

package dev.untaint.server.admin.input;

import dev.untaint.analysis.selection.Selection;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.TraceId;
import java.io.Reader;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.io.input.ProxyReader;
import org.jspecify.annotations.Nullable;

/** Validates and collects the ids of one file. */
final class IdCollector {
    /** Exceeds a request's largest input, which an export may hold. */
    private static final int MAX_ROW_LENGTH = 10 << 20;

    private static final int MAX_QUOTED_LENGTH = 80;
    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\x1A]");
    private static final Pattern SPACE = Pattern.compile("\\p{Zs}");

    /** What makes a spreadsheet keep an id as text: a leading apostrophe, or {@code ="id"}. */
    private static final Pattern TEXT_MARKS = Pattern.compile("^(?:=?\"(.*)\"|'(.*?)'?)$");

    private final Set<String> requestIds = new LinkedHashSet<>();
    private final Set<String> traceIds = new LinkedHashSet<>();
    private long lengthSinceId;

    static String normalizeCell(String cell) {
        String visible = SPACE.matcher(INVISIBLE.matcher(cell).replaceAll("")).replaceAll(" ");
        return TEXT_MARKS.matcher(visible.strip()).replaceFirst("$1$2").toLowerCase(Locale.ROOT);
    }

    static @Nullable IdKind findKind(String id) {
        if (Ids.parseRequestId(id) != Ids.NONE) {
            return IdKind.REQUEST;
        }
        return Objects.requireNonNullElse(TraceId.parse(id), TraceId.NONE).equals(TraceId.NONE) ? null : IdKind.TRACE;
    }

    /** Returns a reader that fails if too much text passes without an id, since a parser holds a whole row. */
    Reader limitRowLength(Reader reader) {
        return new ProxyReader(reader) {
            @Override
            protected void afterRead(int count) {
                lengthSinceId += count;
                if (lengthSinceId > MAX_ROW_LENGTH) {
                    throw new IllegalArgumentException("a row exceeds the limit of " + MAX_ROW_LENGTH + " characters");
                }
            }
        };
    }

    /** Adds the id in {@code cell}, which may be of either kind if {@code expectedKind} is null. */
    void addId(String cell, @Nullable IdKind expectedKind, long lineNumber) {
        lengthSinceId = 0;
        String id = normalizeCell(cell);
        IdKind kind = findKind(id);
        String subject = "line " + lineNumber + " has " + id.substring(0, Math.min(id.length(), MAX_QUOTED_LENGTH));
        if (id.isEmpty()) {
            throw new IllegalArgumentException(subject + "no id; fill it in or delete the line");
        } else if (kind == null) {
            throw new IllegalArgumentException(subject + ", which is not a request id or a trace id"
                    + (expectedKind == null
                            ? "; a header must name a column request_id or trace_id"
                            : "; correct it or delete the line"));
        } else if (expectedKind != null && kind != expectedKind) {
            String name = kind.name().toLowerCase(Locale.ROOT);
            throw new IllegalArgumentException(
                    subject + ", which is a " + name + " id; name its column " + name + "_id");
        } else if (kind == IdKind.REQUEST && Ids.isQuery(Ids.parseRequestId(id))) {
            throw new IllegalArgumentException(subject + ", which is a query and wrote nothing; delete the line");
        }
        Set<String> ids = kind == IdKind.REQUEST ? requestIds : traceIds;
        if (ids.add(id) && ids.size() > Selection.MAX_IDS) {
            throw new IllegalArgumentException("it exceeds the limit of " + Selection.MAX_IDS + " ids");
        }
    }

    IdsFile createFile() {
        if (requestIds.isEmpty() && traceIds.isEmpty()) {
            throw new IllegalArgumentException("it holds no id");
        }
        return new IdsFile(List.copyOf(requestIds), List.copyOf(traceIds));
    }
}

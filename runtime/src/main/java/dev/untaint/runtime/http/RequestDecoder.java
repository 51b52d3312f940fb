package dev.untaint.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.function.LongConsumer;

/** Netty's decoder, which also reports the memory of an incomplete request head. Confined to the event loop. */
final class RequestDecoder extends HttpRequestDecoder {
    /** The shortest header line has 4 bytes. */
    private static final int MAX_EXPANSION = HttpLimits.HEADER_OVERHEAD_BYTES / 4;

    private final LongConsumer onBufferedBytes;
    private int consumedBytes;

    /** {@code onBufferedBytes} gets an upper bound of that memory after each read. */
    RequestDecoder(HttpLimits limits, LongConsumer onBufferedBytes) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(limits.maxRequestLineBytes())
                .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES));
        this.onBufferedBytes = onBufferedBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        super.channelRead(context, message);
        onBufferedBytes.accept((long) MAX_EXPANSION * consumedBytes + actualReadableBytes());
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf buffer, List<Object> messages) throws Exception {
        int startIndex = buffer.readerIndex();
        super.decode(context, buffer, messages);
        consumedBytes = messages.isEmpty() ? consumedBytes + buffer.readerIndex() - startIndex : 0;
    }
}

package dev.untaint.replication;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.IOUtils;

/** Forwards loopback connections. While blocked it keeps them open and delivers nothing, like a paused process. */
final class TcpProxy implements Closeable {
    private final ServerSocket serverSocket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final InetSocketAddress target;
    private final BooleanSupplier isBlocked;

    TcpProxy(InetSocketAddress target, BooleanSupplier isBlocked) throws IOException {
        this.target = target;
        this.isBlocked = isBlocked;
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    InetSocketAddress getAddress() {
        return (InetSocketAddress) serverSocket.getLocalSocketAddress();
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = serverSocket.accept();
                Thread.ofPlatform().daemon().start(() -> forwardConnection(client));
            }
        } catch (IOException closed) {
            IOUtils.cleanup(null, serverSocket);
        }
    }

    private void forwardConnection(Socket client) {
        Socket server = new Socket();
        try {
            server.connect(target);
            Thread.ofPlatform().daemon().start(() -> copyBytes(server, client));
            copyBytes(client, server);
        } catch (IOException refused) {
            IOUtils.cleanup(null, client, server);
        }
    }

    private void copyBytes(Socket source, Socket destination) {
        byte[] buffer = new byte[64 << 10];
        try {
            destination.setTcpNoDelay(true);
            int length;
            do {
                length = source.getInputStream().read(buffer);
                while (isBlocked.getAsBoolean() && !serverSocket.isClosed()) {
                    Thread.sleep(5);
                }
                destination.getOutputStream().write(buffer, 0, Math.max(length, 0));
            } while (length >= 0);
        } catch (IOException | InterruptedException disconnected) {
            // Closing both sockets below passes the failure on.
        } finally {
            IOUtils.cleanup(null, source, destination);
        }
    }
}

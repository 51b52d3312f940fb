package dev.untaint.backup.store;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** A backup below a prefix of an S3 bucket. It needs only PutObject, GetObject and ListBucket. */
public final class S3Store implements BackupStore {
    static final String SCHEME = "s3://";

    private static final Pattern URL = Pattern.compile(SCHEME + "([^/]+)/*(.*?)/*");
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(10);

    /** With these backoffs, a call outlasts an outage of at least 30 s. */
    private static final int MAX_ATTEMPTS = 13;

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** {@code builder} has the credentials, the region and the endpoint, or else the AWS SDK looks them up. */
    public S3Store(String url, S3ClientBuilder builder) {
        this(url, builder, ATTEMPT_TIMEOUT, MAX_ATTEMPTS);
    }

    S3Store(String url, S3ClientBuilder builder, Duration attemptTimeout, int maxAttempts) {
        Matcher matcher = URL.matcher(url);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("the URL must be s3://BUCKET/PREFIX, but is '" + url + "'");
        }
        bucket = matcher.group(1);
        prefix = matcher.group(2).isEmpty() ? "" : matcher.group(2) + "/";
        try {
            // The JDK's HttpURLConnection cannot abort a TLS connection while a write is blocked.
            client = builder.httpClientBuilder(Apache5HttpClient.builder())
                    // Not every S3-compatible server takes the SDK's trailing checksums. Each upload has an MD5.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .overrideConfiguration(config -> config.apiCallAttemptTimeout(attemptTimeout)
                            .retryStrategy(createRetryStrategy(maxAttempts)))
                    .build();
        } catch (SdkException error) {
            throw new IllegalArgumentException("cannot open " + url + ": " + error.getMessage(), error);
        }
    }

    /** S3 responds with 409 to a conditional write that overlaps another one of the same key. */
    private static RetryStrategy createRetryStrategy(int maxAttempts) {
        BackoffStrategy backoff = BackoffStrategy.exponentialDelayHalfJitter(FIRST_BACKOFF, MAX_BACKOFF);
        return AwsRetryStrategy.standardRetryStrategy().toBuilder()
                .maxAttempts(maxAttempts)
                .backoffStrategy(backoff)
                .throttlingBackoffStrategy(backoff)
                .circuitBreakerEnabled(false)
                .retryOnException(error -> hasStatus(error, HttpURLConnection.HTTP_CONFLICT))
                .build();
    }

    private static boolean hasStatus(Throwable error, int status) {
        return error instanceof S3Exception refusal && refusal.statusCode() == status;
    }

    /** A server other than Amazon's seldom has a host name for each bucket. */
    static S3Store openFromEnvironment(String url) {
        boolean hasOwnEndpoint =
                System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null;
        return new S3Store(url, S3Client.builder().forcePathStyle(hasOwnEndpoint));
    }

    @Override
    public String locateFile(String name) {
        return SCHEME + bucket + "/" + prefix + name;
    }

    @Override
    public OptionalLong findSize(String name) throws IOException {
        try {
            return OptionalLong.of(
                    client.headObject(request -> request.bucket(bucket).key(prefix + name))
                            .contentLength());
        } catch (NoSuchKeyException _) {
            return OptionalLong.empty();
        } catch (SdkException error) {
            throw describeError("read", name, error);
        }
    }

    @Override
    public byte @Nullable [] findContent(String name) throws IOException {
        try {
            return client.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                    .asByteArrayUnsafe();
        } catch (NoSuchKeyException _) {
            return null;
        } catch (SdkException error) {
            throw describeError("read", name, error);
        }
    }

    @Override
    public void createFile(String name, byte[] content) throws IOException {
        try {
            client.putObject(
                    request -> request.bucket(bucket)
                            .key(prefix + name)
                            .ifNoneMatch("*")
                            .contentMD5(Md5Utils.md5AsBase64(content)),
                    RequestBody.fromBytes(content));
        } catch (SdkException error) {
            if (!hasStatus(error, HttpURLConnection.HTTP_PRECON_FAILED)) {
                throw describeError("write", name, error);
            }
        }
    }

    @Override
    public List<String> listChildren(String directory) throws IOException {
        String parent = prefix + directory + "/";
        try {
            return client
                    .listObjectsV2Paginator(
                            request -> request.bucket(bucket).prefix(parent).delimiter("/"))
                    .stream()
                    .flatMap(page -> Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                    .map(key -> key.substring(parent.length()).replace("/", ""))
                    .sorted()
                    .toList();
        } catch (SdkException error) {
            throw describeError("list", directory, error);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}

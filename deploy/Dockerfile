# Build it in an unpacked release: docker build --file deploy/Dockerfile --tag untaint .
# For your services, start FROM this image, copy their jars to /opt/application, and keep the user.
FROM eclipse-temurin:25-jdk
COPY bin /opt/untaint/bin
COPY lib /opt/untaint/lib
COPY native /opt/untaint/native
ENV PATH=/opt/untaint/bin:$PATH
RUN untaint prepare && mkdir /opt/application
ENV UNTAINT_CLASSPATH=/opt/application/*
USER 10001:10001
ENTRYPOINT ["untaint"]

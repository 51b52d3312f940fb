<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.untaint</groupId>
    <artifactId>untaint-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>untaint-shard</artifactId>
  <description>The state machine of a service shard, without I/O.</description>
  <dependencies>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-faults</artifactId>
    </dependency>
  </dependencies>
</project>

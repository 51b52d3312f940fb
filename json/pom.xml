<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.untaint</groupId>
    <artifactId>untaint-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>untaint-json</artifactId>
  <description>The JSON mapping of stored values and of inputs, and the decoder of old values.</description>
  <dependencies>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-model</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.objenesis</groupId>
      <artifactId>objenesis</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-faults</artifactId>
    </dependency>
  </dependencies>
</project>

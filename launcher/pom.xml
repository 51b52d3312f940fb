<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.untaint</groupId>
    <artifactId>untaint-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>untaint-launcher</artifactId>
  <description>Starts and stops the processes of a local cluster.</description>
  <dependencies>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-config</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.untaint</groupId>
      <artifactId>untaint-faults</artifactId>
    </dependency>
  </dependencies>
</project>

name: voltmesh
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
license: MIT
maintainer: The Voltmesh maintainers <maintainers@harborline.example>
description: Durable messages by name over a mesh of friends
contents:
  - { src: "${WORK}/voltmesh", dst: /usr/bin/voltmesh, expand: true }
  - { src: "${WORK}/copyright.gz", dst: /usr/share/doc/voltmesh/copyright.gz, expand: true }
  - { src: packaging/openwrt/init, dst: /etc/init.d/voltmesh }
  - { src: packaging/openwrt/keep, dst: /lib/upgrade/keep.d/voltmesh }
  - { src: packaging/openwrt/keep-data, dst: /lib/upgrade/voltmesh.sh }
  # OpenWrt's scripts learn of the user and the service from these. opkg makes such records itself.
  - { src: packaging/openwrt/users, dst: /lib/apk/packages/voltmesh.rusers, packager: apk }
  - { src: packaging/openwrt/services, dst: /lib/apk/packages/voltmesh.list, packager: apk }
scripts:
  postinstall: packaging/openwrt/postinst
  preremove: packaging/openwrt/prerm
apk:
  scripts:
    postupgrade: packaging/openwrt/postupgrade
ipk:
  fields:
    Require-User: voltmesh:voltmesh

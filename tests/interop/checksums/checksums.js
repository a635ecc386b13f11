// Writes and reads objects with each algorithm that the SDK's model has, and prints its name.
// usage: checksums.js ENDPOINT BUCKET

const assert = require("node:assert/strict");
const { createHash, randomBytes } = require("node:crypto");
const { Readable } = require("node:stream");
const { Sha512 } = require("@aws-sdk/checksums/sha");
const { Xxh64, Xxh3_64, Xxh3_128 } = require("@aws-sdk/checksums/xxh");
const { S3, ChecksumAlgorithm: ALGORITHMS, PutObjectCommand } = require("@aws-sdk/client-s3");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

async function check(s3, Bucket, ChecksumAlgorithm) {
  const field = `Checksum${ChecksumAlgorithm}`;
  const at = (name) => ({ Bucket, Key: `${ChecksumAlgorithm}/${name}` });
  // Asked for MD5, the SDK sends only the older Content-MD5. So its callers compute that one.
  const isMd5 = ChecksumAlgorithm === "MD5";
  const summed = (Body) =>
    isMd5 ? { Body, ChecksumMD5: createHash("md5").update(Body).digest("base64") } : { Body, ChecksumAlgorithm };
  // The SDK checks what it reads against the checksum that comes with it.
  const read = async (name, bytes) => {
    const object = await s3.getObject({ ...at(name), ChecksumMode: "ENABLED" });
    assert(bytes.equals(await object.Body.transformToByteArray()));
    return object[field];
  };

  const Body = randomBytes(100_000);
  const sum = (await s3.putObject({ ...at("header"), ...summed(Body) }))[field];
  assert(sum);
  const stream = { Body: Readable.from([Body]), ContentLength: Body.length };
  await s3.putObject({ ...at("trailer"), ...summed(Body), ...stream });
  await s3.putObject({ ...at("plain"), Body });
  const from = (name) => ({ CopySource: `${Bucket}/${at(name).Key}` });
  await s3.copyObject({ ...at("kept"), ...from("header") });
  const copy = await s3.copyObject({ ...at("computed"), ...from("plain"), ChecksumAlgorithm });
  assert.equal(copy.CopyObjectResult[field], sum);
  for (const name of ["header", "trailer", "kept", "computed"]) {
    assert.equal(await read(name, Body), sum, name);
  }
  await assert.rejects(s3.putObject({ ...at("wrong"), Body: "x", [field]: sum }), { name: "BadDigest" });
  await s3.deleteObjects({ Bucket, Delete: { Objects: [{ Key: at("plain").Key }] }, ChecksumAlgorithm });

  // The presigner adds the checksum of an empty body, which only a cryptographic one enforces.
  const url = await getSignedUrl(s3, new PutObjectCommand({ ...at("presigned"), ...summed("") }));
  const { status } = await fetch(url, { method: "PUT", body: Body });
  assert.equal(status, /^(CRC|XXHASH)/.test(ChecksumAlgorithm) ? 200 : 400);

  const { UploadId } = await s3.createMultipartUpload({ ...at("parts"), ChecksumAlgorithm });
  const [upload, first] = [{ ...at("parts"), UploadId }, randomBytes(5 << 20)];
  const results = [
    await s3.uploadPart({ ...upload, PartNumber: 1, ...summed(first) }),
    (await s3.uploadPartCopy({ ...upload, PartNumber: 2, ...from("header") })).CopyPartResult,
  ];
  const Parts = results.map((it, at) => ({ PartNumber: at + 1, ETag: it.ETag, [field]: it[field] }));
  const sums = [results[0][field], sum];
  assert.deepEqual((await s3.listParts(upload)).Parts.map((it) => it[field]), sums);
  const whole = await s3.completeMultipartUpload({ ...upload, MultipartUpload: { Parts } });
  assert.equal(await read("parts", Buffer.concat([first, Body])), whole[field]);
  const ObjectAttributes = ["Checksum", "ObjectParts"];
  const attributes = await s3.getObjectAttributes({ ...at("parts"), ObjectAttributes });
  assert.equal(attributes.Checksum[field], whole[field]);
  assert.deepEqual(attributes.ObjectParts.Parts.map((it) => it[field]), sums);
  if (ChecksumAlgorithm !== "CRC64NVME") {
    // A composite checksum is that of the parts' digests, which the SDK computes for this put.
    const Body = Buffer.concat(sums.map((it) => Buffer.from(it, "base64")));
    const digests = await s3.putObject({ ...at("digests"), ...summed(Body) });
    assert.deepEqual([whole[field], whole.ChecksumType], [`${digests[field]}-2`, "COMPOSITE"]);
  }
}

async function main(endpoint, Bucket) {
  const checksumAlgorithms = { SHA512: Sha512, XXHASH64: Xxh64, XXHASH3: Xxh3_64, XXHASH128: Xxh3_128 };
  const s3 = new S3({ endpoint, forcePathStyle: true, checksumAlgorithms });
  for (const algorithm of Object.values(ALGORITHMS)) {
    await check(s3, Bucket, algorithm);
    console.log(algorithm);
  }
}

main(...process.argv.slice(2));

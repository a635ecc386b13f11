// Prints URLs that the AWS SDK for JavaScript v3 presigns with its default settings.
// usage: presign.js BUCKET KEY SHA256

const { S3Client, GetObjectCommand, PutObjectCommand } = require("@aws-sdk/client-s3");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

async function main(Bucket, Key, ChecksumSHA256) {
  const client = new S3Client();
  const presign = async (command) => ({ url: await getSignedUrl(client, command), headers: {} });
  const Metadata = { camera: "left one" };
  const urls = {
    put: await presign(new PutObjectCommand({ Bucket, Key })),
    checked_put: await presign(new PutObjectCommand({ Bucket, Key, Metadata, ChecksumSHA256 })),
    get: await presign(new GetObjectCommand({ Bucket, Key })),
  };
  console.log(JSON.stringify(urls));
}

main(...process.argv.slice(2));
